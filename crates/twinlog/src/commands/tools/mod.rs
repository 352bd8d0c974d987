//! The subcommands that start local clusters, generate load or inject faults.

mod bench;
mod check;
mod demo;
mod fault_test;
mod floor;
mod local;

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process creates one value")]
pub enum Command {
    Demo(demo::Arguments),
    Local(local::Arguments),
    Bench(bench::Arguments),
    Floor(floor::Arguments),
    Check(check::Arguments),
    FaultTest(fault_test::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        if matches!(self, Self::Bench(_) | Self::Floor(_)) {
            // A stall of the load generator would count as the cluster's latency.
            crate::allocator::defer_purging();
            let _refused = crate::cpu_affinity::avoid_disk_interrupt_cpu();
        }
        match self {
            Self::Demo(arguments) => demo::run(arguments),
            Self::Local(arguments) => local::run(arguments),
            Self::Bench(arguments) => bench::run(arguments),
            Self::Floor(arguments) => floor::run(arguments),
            Self::Check(arguments) => check::run(arguments),
            Self::FaultTest(arguments) => fault_test::run(arguments),
        }
    }
}
