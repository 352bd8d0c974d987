//! A MinIO process on loopback.

use std::process::Stdio;

use tempfile::TempDir;
use tokio::process::{Child, Command};
use twinlog_tools::local::PortReservation;
use twinlog_tools::wait::wait_until;

use super::CONDITION_TIMEOUT;

const USERNAME: &str = "twinlog";
const PASSWORD: &str = "twinlog-test-secret";

/// A server with the bucket `backups`. Dropping it kills the process.
pub struct MinioServer {
    address: String,
    _process: Child,
    _directory: TempDir,
    _ports: PortReservation,
}

impl MinioServer {
    pub async fn start() -> Self {
        let (directory, ports) = (TempDir::new().unwrap(), PortReservation::reserve_ports(1).unwrap());
        let address = format!("127.0.0.1:{}", ports.ports[0]);
        std::fs::create_dir_all(directory.path().join("data/backups")).unwrap();
        let process = Command::new("minio")
            .args(["server", "--address", &address])
            .arg(directory.path().join("data"))
            .envs([("MINIO_ROOT_USER", USERNAME), ("MINIO_ROOT_PASSWORD", PASSWORD)])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
            .env("HOME", directory.path())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .expect("cannot start minio; see .ci/install-stores");
        let is_ready = async || {
            let response = super::fetch_http_page(&address, "/minio/health/cluster").await;
            response.is_ok_and(|response| response.starts_with("HTTP/1.1 200"))
        };
        wait_until("MinIO is ready", CONDITION_TIMEOUT, is_ready).await.unwrap();
        Self { address, _process: process, _directory: directory, _ports: ports }
    }

    /// Creates a bucket in which no version of an object can be changed or deleted for a day.
    pub async fn create_locked_bucket(&self, name: &str) {
        let configuration = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>\
                             <Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>";
        for (query, body) in [("", ""), ("?object-lock=", configuration)] {
            let mut command = Command::new("curl");
            command.args(["--silent", "--fail-with-body", "--noproxy", "*", "--request", "PUT", "--data", body]);
            command.args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", &format!("{USERNAME}:{PASSWORD}")]);
            command.args([
                "-H",
                "x-amz-bucket-object-lock-enabled: true",
                "-H",
                "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            ]);
            let output = command.arg(format!("http://{}/{name}{query}", self.address)).output().await.unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
        }
    }

    /// Returns the environment with which a program uses this server.
    pub fn get_environment(&self) -> Vec<(&'static str, String)> {
        let variables = [
            ("AWS_ENDPOINT", &*format!("http://{}", self.address)),
            ("AWS_ACCESS_KEY_ID", USERNAME),
            ("AWS_SECRET_ACCESS_KEY", PASSWORD),
        ];
        variables.map(|(name, value)| (name, value.to_owned())).into()
    }
}
