//! The verification of a replica that an operator requests.

use twinlog_storage::StorageConfig;

use crate::{node::GROUP, node_pair::NodePair};

#[test]
fn verification_with_a_transient_read_error_has_failed_until_it_is_repeated() {
    let mut pair = NodePair::new(100, StorageConfig::new_for_simulation());
    for is_out_of_memory in [true, false] {
        pair.disks[0].set_out_of_memory(is_out_of_memory);
        pair.nodes[0].storage.request_verification(GROUP);
        pair.run_until(|pair| !pair.nodes[0].storage.is_verifying(GROUP));
        let storage = &pair.nodes[0].storage;
        assert_eq!((storage.has_verification_failed(GROUP), storage.is_damaged(GROUP)), (is_out_of_memory, false));
    }
}
