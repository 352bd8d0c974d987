//! The binary of the example ledger.

use clap::Parser;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    println!("{}", twinlog_ledger::CommandLine::parse().run().await?);
    Ok(())
}
