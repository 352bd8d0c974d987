//! Data directories on a tmpfs of a given size, in a mount namespace that ends with the test.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::process::Command;

use crate::support::TestCluster;

/// Set in the process that runs inside the namespace.
const NAMESPACE_VARIABLE: &str = "TWINLOG_TEST_IN_MOUNT_NAMESPACE";

/// Runs the test `test_name` again in a private mount namespace, where this call runs `scenario`.
///
/// Without root it needs a user namespace. If the system allows neither, the test fails.
pub fn run_in_mount_namespace(test_name: &str, scenario: impl Future<Output = ()>) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        tokio::runtime::Runtime::new().unwrap().block_on(scenario);
        return;
    }
    let has_mount_privilege =
        Command::new("unshare").args(["--mount", "true"]).output().expect("the test needs unshare").status.success();
    let mut command = Command::new("unshare");
    if !has_mount_privilege {
        command.arg("--map-root-user");
    }
    command.arg("--mount").arg(std::env::current_exe().unwrap()).args(["--exact", test_name]);
    let output = command.env(NAMESPACE_VARIABLE, "1").output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(
        output.status.success() && stdout.contains("1 passed"),
        "{test_name} failed in its mount namespace, which needs root or unprivileged user namespaces:\n{stdout}\n{stderr}"
    );
}

/// The tmpfs that holds the data directory of one node.
pub struct SmallDisk {
    path: PathBuf,
}

impl SmallDisk {
    /// Stops the node, moves its data directory to a tmpfs of `size_mib`, and starts it again.
    pub async fn mount(cluster: &TestCluster, node_id: u32, size_mib: u64) -> Self {
        let name = format!("node-{node_id}");
        let process = cluster.get_layout().processes.iter().find(|process| process.name == name).unwrap();
        let (path, staging_path) = (process.data_dir.clone(), process.data_dir.with_extension("staging"));
        let stop = cluster.inject(&format!("kill --target node:{node_id}")).await;
        std::fs::rename(&path, &staging_path).unwrap();
        std::fs::create_dir(&path).unwrap();
        let options = format!("size={size_mib}m");
        let output = Command::new("mount").args(["-t", "tmpfs", "-o", &options, "tmpfs"]).arg(&path).output().unwrap();
        assert!(output.status.success(), "cannot mount a tmpfs: {}", String::from_utf8_lossy(&output.stderr));
        for entry in std::fs::read_dir(&staging_path).unwrap().map(Result::unwrap) {
            std::fs::copy(entry.path(), path.join(entry.file_name())).unwrap();
        }
        std::fs::remove_dir_all(&staging_path).unwrap();
        cluster.undo_fault(stop).await.unwrap();
        cluster.wait_for_status("every group to be paired", |status| status.is_fully_paired()).await;
        Self { path }
    }

    /// Takes all free space for a file outside the node's control, as another program would.
    pub fn fill_to_last_byte(&self) {
        let directory = self.path.join("other-program");
        std::fs::create_dir_all(&directory).unwrap();
        let mut file = File::options().create(true).append(true).open(directory.join("output")).unwrap();
        let error = std::iter::repeat_with(|| file.write_all(&[1; 1 << 16])).find_map(Result::err).unwrap();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        // The mount would keep the cluster's directory from being deleted. It ends with the namespace in any case.
        drop(Command::new("umount").arg("--lazy").arg(&self.path).output());
    }
}
