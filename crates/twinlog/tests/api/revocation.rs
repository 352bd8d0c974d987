//! `twinlog tls revoke` on a running cluster.

use tokio::io::AsyncReadExt;
use twinlog_harness::{local::ClusterSetup, wait::wait_until};
use twinlog_net::{Network, ServerIdentity, TlsOptions};
use twinlog_proto::v1::{SubscribeRequest, log_client::LogClient};

use crate::support::{CONDITION_TIMEOUT, TestCluster, create_options, run_program};

#[tokio::test(flavor = "multi_thread")]
async fn revoked_certificate_loses_its_subscription_and_every_listener_refuses_it() {
    let setup = ClusterSetup { tls: true, witness_relays: 1, ..ClusterSetup::default() };
    let cluster = TestCluster::start_with_options(&create_options(2, 2, setup)).await;
    let layout = cluster.get_layout();
    let directory = cluster.get_directory().join("tls").display().to_string();
    let issued = run_program(&["tls", "issue", "--dir", &directory, "--name", "bob", "--role", "operator", "--json"]);
    let network = Network::new(&serde_json::from_slice::<TlsOptions>(&issued.stdout).unwrap()).unwrap();
    let mut stub = LogClient::new(network.create_channel(&layout.endpoints[0], ServerIdentity::Node).unwrap());
    let mut replies = stub.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();
    assert!(replies.message().await.unwrap().is_some());

    let revoked = run_program(&["tls", "revoke", "--dir", &directory, "--name", "bob"]);
    assert!(revoked.status.success(), "{revoked:?}");
    let read_until_failure = async { while replies.message().await.is_ok_and(|reply| reply.is_some()) {} };
    tokio::time::timeout(CONDITION_TIMEOUT, read_until_failure).await.unwrap();
    for process in &layout.processes {
        let identity =
            if layout.endpoints.contains(&process.address) { ServerIdentity::Node } else { ServerIdentity::Witness };
        let is_refused = async || {
            let mut connection = network.connect(&process.address, identity).await.unwrap();
            let first_byte = tokio::time::timeout(std::time::Duration::from_secs(1), connection.read_u8()).await;
            matches!(first_byte, Ok(Err(error)) if error.to_string().contains("CertificateRevoked"))
        };
        wait_until(&format!("{} to refuse the certificate", process.name), CONDITION_TIMEOUT, is_refused)
            .await
            .unwrap();
    }

    let append_as = |name: &str| {
        let (cert, key) =
            (format!("--tls-cert={directory}/{name}.pem"), format!("--tls-key={directory}/{name}-key.pem"));
        let ca = format!("--tls-ca={directory}/ca.pem");
        run_program(&["append", "--endpoints", &layout.endpoints[0], &ca, &cert, &key, "--key", "alice", "--add", "1"])
    };
    let refused = append_as("bob");
    assert!(
        !refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("CertificateRevoked"),
        "{refused:?}"
    );
    assert!(append_as("operator").status.success());
}
