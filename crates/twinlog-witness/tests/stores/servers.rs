//! Real etcd and MinIO processes on loopback.

use std::{
    fs,
    io::Write,
    process::{Command, Stdio},
};

use tempfile::TempDir;
use twinlog_net::TlsOptions;
use twinlog_witness::{Backend, WitnessConfig};

use crate::{connect, wait_until};

/// Killed when dropped.
pub struct ServerProcess(std::process::Child);

impl ServerProcess {
    fn spawn(command: &mut Command) -> Self {
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        Self(child.unwrap_or_else(|error| {
            panic!("cannot start {:?}: {error}; see .ci/install-stores", command.get_program())
        }))
    }
}

impl Drop for ServerProcess {
    fn drop(&mut self) {
        let _already_ended = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Each port stays bound without listening until this process exits, so that no other socket takes it from its server.
pub fn find_free_addresses(count: usize) -> Vec<String> {
    let reserve_address = |_| {
        let socket = std::mem::ManuallyDrop::new(tokio::net::TcpSocket::new_v4().unwrap());
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket.local_addr().unwrap().to_string()
    };
    (0..count).map(reserve_address).collect()
}

/// Returns an address that refuses connections for as long as the socket exists.
pub fn reserve_closed_address() -> (tokio::net::TcpSocket, String) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

pub fn get_scheme(tls: Option<&TlsOptions>) -> &'static str {
    if tls.is_some() { "https" } else { "http" }
}

pub fn add_credentials(config: WitnessConfig, directory: &TempDir, username: &str, password: &str) -> WitnessConfig {
    let password_file = directory.path().join("password");
    fs::write(&password_file, format!("\u{feff}{password}\r\n")).unwrap();
    WitnessConfig { username: Some(username.into()), password_file: Some(password_file), ..config }
}

pub async fn wait_until_serving(config: &WitnessConfig) {
    let witness = connect(config);
    wait_until("the store serves", async || witness.get_metadata_summary().await.is_ok()).await;
}

pub struct EtcdCluster {
    pub config: WitnessConfig,
    members: Vec<ServerProcess>,
    peer_urls: Vec<String>,
    directory: TempDir,
}

impl EtcdCluster {
    /// With `tls`, the members and the client both use that certificate.
    pub async fn start(member_count: usize, tls: Option<TlsOptions>) -> Self {
        let cluster = Self::spawn(member_count, tls, &[]);
        wait_until_serving(&cluster.config).await;
        cluster
    }

    /// Starts the members with further `arguments`, and does not wait for them.
    pub fn spawn(member_count: usize, tls: Option<TlsOptions>, arguments: &[&str]) -> Self {
        Self::spawn_at(find_free_addresses(2 * member_count), &vec!["etcd"; member_count], tls, arguments)
    }

    /// Starts a member for each of `programs`, and does not wait for them.
    pub fn spawn_programs(programs: &[&str]) -> Self {
        Self::spawn_at(find_free_addresses(2 * programs.len()), programs, None, &[])
    }

    /// Replaces the only member by an empty one at the same endpoint.
    pub async fn replace_with_empty_store(self) -> Self {
        let addresses = [self.config.endpoints.clone(), find_free_addresses(1)].concat();
        drop(self);
        let cluster = Self::spawn_at(addresses, &["etcd"], None, &[]);
        wait_until_serving(&cluster.config).await;
        cluster
    }

    /// Replaces the only member by one that `etcdutl` has restored from `snapshot_path`, with the same cluster ID.
    pub async fn restore_snapshot(self, snapshot_path: &str) -> Self {
        let (peer_url, directory) = (self.peer_urls[0].clone(), TempDir::new().unwrap());
        let addresses = [self.config.endpoints.clone(), vec![peer_url.replace("http://", "")]].concat();
        drop(self);
        let mut command = Command::new("etcdutl");
        command
            .args(["snapshot", "restore", snapshot_path, "--name", "0", "--initial-cluster", &format!("0={peer_url}")])
            .args(["--initial-advertise-peer-urls", &peer_url, "--data-dir"]);
        assert!(command.arg(directory.path().join("0")).output().unwrap().status.success());
        let cluster = Self::spawn_in(directory, addresses, &["etcd"], None, &[]);
        wait_until_serving(&cluster.config).await;
        cluster
    }

    fn spawn_at(endpoints: Vec<String>, programs: &[&str], tls: Option<TlsOptions>, arguments: &[&str]) -> Self {
        Self::spawn_in(TempDir::new().unwrap(), endpoints, programs, tls, arguments)
    }

    /// `endpoints` has the client address of each member, and then the peer address of each.
    fn spawn_in(
        directory: TempDir,
        mut endpoints: Vec<String>,
        programs: &[&str],
        tls: Option<TlsOptions>,
        arguments: &[&str],
    ) -> Self {
        let member_count = endpoints.len() / 2;
        let peer_scheme = if arguments.contains(&"--peer-cert-file") { "https" } else { "http" };
        let peer_urls: Vec<_> =
            endpoints.drain(member_count..).map(|address| format!("{peer_scheme}://{address}")).collect();
        let initial_cluster: Vec<_> =
            peer_urls.iter().enumerate().map(|(index, url)| format!("{index}={url}")).collect();
        let start_member = |index: usize| {
            let client_url = format!("{}://{}", get_scheme(tls.as_ref()), endpoints[index]);
            let mut command = Command::new(programs[index]);
            command
                .args(["--name", &index.to_string(), "--initial-cluster", &initial_cluster.join(",")])
                .args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url])
                .args(["--listen-peer-urls", &peer_urls[index], "--initial-advertise-peer-urls", &peer_urls[index]])
                .args(arguments)
                .args(["--bcrypt-cost", "4", "--data-dir"])
                .arg(directory.path().join(index.to_string()));
            if let Some(TlsOptions { ca: Some(ca), cert: Some(cert), key: Some(key) }) = &tls {
                command.arg("--client-cert-auth").arg("--trusted-ca-file").arg(ca);
                command.arg("--cert-file").arg(cert).arg("--key-file").arg(key);
            }
            ServerProcess::spawn(&mut command)
        };
        let members = (0..member_count).map(start_member).collect();
        let config = WitnessConfig {
            backend: Backend::Etcd,
            endpoints,
            tls: tls.unwrap_or_default(),
            ..WitnessConfig::default()
        };
        Self { config, members, peer_urls, directory }
    }

    /// Starts `etcd grpc-proxy` in front of the members, and returns it with the settings of its clients.
    pub async fn start_proxy(&self) -> (ServerProcess, WitnessConfig) {
        let endpoints = find_free_addresses(1);
        let process = ServerProcess::spawn(
            Command::new("etcd")
                .args(["grpc-proxy", "start", "--listen-addr", &endpoints[0]])
                // The proxy exits after 5 s unless it reaches itself at this address.
                .args(["--advertise-client-url", &endpoints[0]])
                .args(["--endpoints", &self.config.endpoints.join(","), "--data-dir"])
                .arg(self.directory.path().join("proxy")),
        );
        let config = WitnessConfig { endpoints, ..self.config.clone() };
        wait_until_serving(&config).await;
        (process, config)
    }

    pub fn send_signal(&self, member_index: usize, signal: &str) {
        let process_id = self.members[member_index].0.id().to_string();
        assert!(Command::new("kill").args(["-s", signal, &process_id]).status().unwrap().success());
    }

    /// Kills the running member with the highest index.
    pub fn kill_member(&mut self) {
        self.members.pop();
    }

    pub fn run_etcdctl(&self, arguments: &[&str], input: &str) {
        let mut command = Command::new("etcdctl");
        command.args(["--endpoints", &self.config.endpoints[0]]).args(arguments);
        if let TlsOptions { ca: Some(ca), cert: Some(cert), key: Some(key) } = &self.config.tls {
            command.arg("--cacert").arg(ca).arg("--cert").arg(cert).arg("--key").arg(key);
        }
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        assert!(child.wait().unwrap().success(), "etcdctl {arguments:?} failed");
    }

    /// Creates a user that may access only the prefix, and returns its settings.
    pub fn enable_authentication(&self, username: &str, password: &str) -> WitnessConfig {
        for arguments in [
            "user add root:root".into(),
            "user grant-role root root".into(),
            format!("user add {username}:{password}"),
            "role add witness".into(),
            format!("role grant-permission witness --prefix readwrite {}/", self.config.prefix),
            format!("user grant-role {username} witness"),
            "auth enable".into(),
        ] {
            self.run_etcdctl(&String::as_str(&arguments).split(' ').collect::<Vec<_>>(), "");
        }
        add_credentials(self.config.clone(), &self.directory, username, password)
    }
}

pub struct MinioServer {
    pub config: WitnessConfig,
    _process: ServerProcess,
    _directory: TempDir,
}

impl MinioServer {
    pub async fn start(tls: Option<TlsOptions>) -> Self {
        let (username, password, bucket) = ("twinlog", "twinlog-test-secret", "witness");
        let directory = TempDir::new().unwrap();
        let (data_directory, certificate_directory) = (directory.path().join("data"), directory.path().join("certs"));
        fs::create_dir_all(data_directory.join(bucket)).unwrap();
        fs::create_dir(&certificate_directory).unwrap();
        if let Some(TlsOptions { cert: Some(cert), key: Some(key), .. }) = &tls {
            fs::copy(cert, certificate_directory.join("public.crt")).unwrap();
            fs::copy(key, certificate_directory.join("private.key")).unwrap();
        }
        let address = find_free_addresses(1).remove(0);
        let process = ServerProcess::spawn(
            Command::new("minio")
                .args(["server", "--address", &address, "--certs-dir"])
                .args([certificate_directory, data_directory])
                .envs([("MINIO_ROOT_USER", username), ("MINIO_ROOT_PASSWORD", password)])
                .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
                .env("HOME", directory.path()),
        );
        let config = WitnessConfig {
            backend: Backend::S3,
            endpoints: vec![format!("{}://{address}", get_scheme(tls.as_ref()))],
            bucket: Some(bucket.into()),
            tls: TlsOptions { ca: tls.and_then(|tls| tls.ca), ..TlsOptions::default() },
            ..WitnessConfig::default()
        };
        let config = add_credentials(config, &directory, username, password);
        wait_until_serving(&config).await;
        Self { config, _process: process, _directory: directory }
    }

    /// Sends a request for the bucket's `subresource`, and returns the body of the response.
    pub fn call_bucket(&self, subresource: &str, arguments: &[&str]) -> String {
        let output = Command::new("curl")
            .args(["--silent", "--fail-with-body", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"])
            .args(["--user", "twinlog:twinlog-test-secret", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"])
            .args(arguments)
            .arg(format!("{}/witness?{subresource}=", self.config.endpoints[0]))
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }
}
