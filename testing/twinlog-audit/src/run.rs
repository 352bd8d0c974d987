//! Records one run, on a local cluster or on a cluster that someone else operates.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use rand::prelude::*;
use tokio::time::Instant;

use crate::client::Client;
use crate::final_reads::record_final_reads;
use crate::history::{Body, Event, GroupStart, History, Recorder, Route, Setup};
use crate::ledger::LedgerLoad;
use crate::load::Load;
use crate::local_cluster::LocalCluster;
use crate::schedule::{Driver, Scenario};

/// The settings that every run has.
#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// Selects the requests and the parameters of the faults. Thread scheduling is not reproduced.
    pub seed: u64,
    /// Operations per second, without retries.
    pub rate: u32,
    /// The number of groups that receive load.
    pub group_count: u32,
    /// Bounds each wait for something that the product promises.
    pub recovery_timeout: Duration,
}

/// The settings of a run on a local cluster.
#[derive(Clone, Debug)]
pub struct LocalOptions {
    /// The `twinlog` binary.
    pub program: PathBuf,
    /// The binary of the previous release. If it is set, the cluster starts with it, runs the scenarios with mixed
    /// releases, and finalizes the upgrade before the last one.
    pub previous_program: Option<PathBuf>,
    pub uses_tls: bool,
    /// Doubles the groups, and runs transfers, holds and snapshots on the additional ones.
    pub has_transfers: bool,
    pub node_count: u32,
    /// Node settings as `KEY=VALUE`.
    pub settings: Vec<String>,
    pub scenarios: Vec<Scenario>,
    /// The longest time for which a fault is held beyond what its scenario needs.
    pub max_hold: Duration,
}

/// Starts a cluster in `directory`, runs the scenarios under load, and stops the cluster.
///
/// A scenario that fails ends the load early, and is an incident in the history.
pub async fn record_local_run(
    directory: &Path,
    local: &LocalOptions,
    options: &LoadOptions,
) -> anyhow::Result<History> {
    let recorder = Arc::new(Recorder::new());
    let cluster = LocalCluster::new(&local.program, directory, recorder.clone());
    let scenario_settings = local.scenarios.iter().filter_map(|scenario| match scenario {
        Scenario::Corruption => Some("storage.scrub_interval=1s"),
        Scenario::SlowNode => Some("controller.slow_node_timeout=5s"),
        _ => None,
    });
    let settings = local.settings.iter().map(String::as_str).chain(scenario_settings);
    let settings: String = settings.map(|setting| format!(" --set {setting}")).collect();
    let relays = if local.scenarios.contains(&Scenario::RelayOutage) { "--witness-relays 2" } else { "" };
    let tls = if local.uses_tls { "--tls" } else { "" };
    let group_count = options.group_count * (1 + u32::from(local.has_transfers));
    let shape = format!("--nodes {} --groups {group_count}", local.node_count);
    let first_program = local.previous_program.as_ref().unwrap_or(&local.program);
    cluster.run_command_of(first_program, &format!("local up --detach {shape} {relays} {tls}{settings}")).await?;
    let layout = cluster.read_layout()?;
    let client = Client::new(recorder.clone(), layout.read_tls_config()?);
    let (load, setup) = prepare_load(client, &layout.list_node_addresses(), true, options).await?;

    let operations = tokio::spawn(load.clone().run_operations(options.rate, options.seed));
    let groups: Vec<_> = (0..group_count).filter(|id| load.groups.iter().all(|group| group.id != *id)).collect();
    let ledger = local.has_transfers.then(|| Arc::new(LedgerLoad { load: load.clone(), groups }));
    let transfers = ledger.clone().map(|ledger| tokio::spawn(ledger.run_operations(options.seed)));
    let (max_hold, recovery_timeout) = (local.max_hold, options.recovery_timeout);
    let mut driver =
        Driver { cluster: &cluster, load: &load, rng: StdRng::seed_from_u64(options.seed), max_hold, recovery_timeout };
    tokio::time::sleep(max_hold / 2).await;
    if let Err(error) = run_scenarios(&mut driver, local).await {
        recorder.record_incident(format!("{error:#}"));
    }
    load.request_stop();
    operations.await?;
    if let Some(transfers) = transfers {
        transfers.await?;
    }
    if let Err(error) = read_final_state(&cluster, &load, ledger.as_deref(), recovery_timeout).await {
        recorder.record_incident(format!("after the load: {error:#}"));
    }
    cluster.record_crashes()?;
    Ok(History { setup, events: recorder.take_events() })
}

async fn run_scenarios(driver: &mut Driver<'_>, local: &LocalOptions) -> anyhow::Result<()> {
    for (index, &scenario) in local.scenarios.iter().enumerate() {
        match &local.previous_program {
            Some(_) if index + 1 == local.scenarios.len() => driver.finalize_upgrade(&local.program).await?,
            Some(previous_program) => driver.mix_releases(index, previous_program, &local.program).await?,
            None => {}
        }
        driver.run_scenario(scenario).await.with_context(|| format!("scenario {scenario:?}"))?;
    }
    Ok(())
}

/// Reboots every process, so that the final reads come from the disks, and then compares the disks.
async fn read_final_state(
    cluster: &LocalCluster,
    load: &Load,
    ledger: Option<&LedgerLoad>,
    timeout: Duration,
) -> anyhow::Result<()> {
    for arguments in ["local fault kill --target nodes --reboot", "local fault kill --target witness", "local heal"] {
        cluster.run_command(arguments).await?;
    }
    record_final_reads(load, timeout).await;
    if let Some(ledger) = ledger {
        ledger.record_final_state(timeout).await?;
    }
    cluster.run_command("local down").await?;
    for group in load.groups.iter().map(|group| group.id) {
        let [first_node_id, second_node_id] = load.client.get_replica_node_ids(group);
        let copies = [
            cluster.dump_replica(first_node_id, group, "").await?,
            cluster.dump_replica(second_node_id, group, "").await?,
        ];
        load.client.recorder.record_event(Event::Dumps { group, copies });
    }
    Ok(())
}

/// Runs the load against `endpoints` for `duration`, and then the final reads. It injects no fault.
///
/// With `is_exclusive` it also trims, and the checker rejects any record that it did not write.
pub async fn record_remote_run(
    endpoints: &[String],
    duration: Duration,
    is_exclusive: bool,
    options: &LoadOptions,
) -> anyhow::Result<History> {
    let recorder = Arc::new(Recorder::new());
    let (load, setup) = prepare_load(Client::new(recorder.clone(), None), endpoints, is_exclusive, options).await?;
    let operations = tokio::spawn(load.clone().run_operations(options.rate, options.seed));
    tokio::time::sleep(duration).await;
    load.request_stop();
    operations.await?;
    load.client.refresh_metadata(endpoints).await?;
    record_final_reads(&load, options.recovery_timeout).await;
    Ok(History { setup, events: recorder.take_events() })
}

/// Selects groups at even distances, and reads where their logs end.
async fn prepare_load(
    client: Client,
    endpoints: &[String],
    is_exclusive: bool,
    options: &LoadOptions,
) -> anyhow::Result<(Arc<Load>, Setup)> {
    client.refresh_metadata(endpoints).await?;
    let cluster_group_count = u64::from(client.get_group_count());
    let group_count = cluster_group_count.min(options.group_count.into());
    let run_id = format!("{:08x}", rand::random::<u32>());
    let deadline = Instant::now() + options.recovery_timeout;
    let groups = (0..group_count).map(|index| (index * cluster_group_count / group_count) as u32);
    let starts =
        futures::future::try_join_all(groups.map(|group| read_group_start(&client, group, &run_id, deadline))).await?;
    let setup = Setup::new(run_id, is_exclusive, starts);
    Ok((Arc::new(Load::new(client, &setup)), setup))
}

async fn read_group_start(client: &Client, group: u32, run_id: &str, deadline: Instant) -> anyhow::Result<GroupStart> {
    loop {
        let node_id = client.get_replica_node_ids(group)[usize::from(rand::random::<bool>())];
        let route = Route { node_id, uses_batch: false, no_forward: false };
        let attempt = client.send_get(route, group, vec![run_id.to_owned()], Duration::from_secs(3)).await;
        if let Some(&Body::Get { end_offset, .. }) = attempt.get_body() {
            return Ok(GroupStart { group, generation: attempt.get_generation(), end_offset });
        }
        if Instant::now() >= deadline {
            bail!("group {group} is unavailable before the load: {:?}", attempt.reply);
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
