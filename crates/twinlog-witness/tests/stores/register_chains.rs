//! Registers on a store whose compare-and-swap creates an absent key.

use async_trait::async_trait;
use tokio::sync::Barrier;
use twinlog_consensus::{GroupId, RegisterReply, RegisterRequest, RegisterVersion, Term};
use twinlog_witness::{Key, Operation, Outcome, Store};

use super::*;
use crate::conformance::{create_cas, create_register, execute_call, initialize_register, read_register};

const GROUP_ID: GroupId = GroupId(0);

#[derive(Clone, Copy, PartialEq)]
enum Delay {
    None,
    Request,
    Reply,
}

/// Delays each compare-and-swap of a register until the test has passed `barrier` twice.
struct CreatingStore {
    inner: MemoryStore,
    delay: Delay,
    barrier: Barrier,
}

impl CreatingStore {
    async fn pause_if(&self, condition: bool) {
        if condition {
            self.barrier.wait().await;
            self.barrier.wait().await;
        }
    }
}

#[async_trait]
impl Store for CreatingStore {
    async fn execute(&self, operations: Vec<(Key, Operation)>) -> Result<Vec<Outcome>, StoreError> {
        let [(key @ Key::Register(_), Operation::CompareAndSwap { value, .. })] = &operations[..] else {
            return self.inner.execute(operations).await;
        };
        self.pause_if(self.delay == Delay::Request).await;
        let mut outcomes = self.inner.execute(operations.clone()).await?;
        if outcomes == [Outcome::Absent] {
            outcomes = self.inner.execute(vec![(key.clone(), Operation::Create { value: value.clone() })]).await?;
        }
        self.pause_if(self.delay == Delay::Reply).await;
        Ok(outcomes)
    }

    async fn probe(&self) -> Result<(), StoreError> {
        Ok(())
    }

    async fn refuses_cas_on_absent_key(&self) -> bool {
        false
    }
}

fn create_store(inner: &MemoryStore, delay: Delay) -> Arc<CreatingStore> {
    Arc::new(CreatingStore { inner: inner.clone(), delay, barrier: Barrier::new(2) })
}

/// Returns the reply to a write of term 7 on the condition of `version`, during whose `delay` the `interference` runs.
async fn write_with_delay(
    inner: &MemoryStore,
    version: &RegisterVersion,
    delay: Delay,
    interference: impl Future,
) -> RegisterReply {
    let store = create_store(inner, delay);
    let witness = Witness::new(store.clone());
    let run_interference = async {
        store.barrier.wait().await;
        interference.await;
        store.barrier.wait().await;
    };
    tokio::join!(execute_call(&witness, GROUP_ID, create_cas(version, 7)), run_interference).0
}

async fn write_term(witness: &Witness, term: u64) -> RegisterVersion {
    let version = read_register(witness, GROUP_ID).await.unwrap().version;
    match execute_call(witness, GROUP_ID, create_cas(&version, term)).await {
        RegisterReply::Written(version) => version,
        reply => panic!("the write of term {term} has the reply {reply:?}"),
    }
}

#[tokio::test]
async fn delayed_write_of_a_deleted_register_counts_for_nobody() {
    for (earlier_write_count, later_write_count) in [(0, 1), (2, 1), (2, 3)] {
        let inner = MemoryStore::default();
        let witness = Witness::new(create_store(&inner, Delay::None));
        let mut version = initialize_register(&witness, GROUP_ID).await;
        for _ in 0..earlier_write_count {
            version = write_term(&witness, 1).await;
        }
        let win_and_delete = async {
            for _ in 0..later_write_count {
                write_term(&witness, 2).await;
            }
            inner.execute(vec![(Key::Register(GROUP_ID), Operation::Delete)]).await.unwrap();
        };
        assert_eq!(write_with_delay(&inner, &version, Delay::Request, win_and_delete).await, RegisterReply::Unknown);
        assert_eq!(execute_call(&witness, GROUP_ID, RegisterRequest::Read).await, RegisterReply::Missing);
        witness.replace_registers(&[(GROUP_ID, create_register(8))], |previous, _| previous.is_some()).await.unwrap();
        assert_eq!(read_register(&witness, GROUP_ID).await, None);

        let reply = execute_call(&witness, GROUP_ID, RegisterRequest::Create { register: create_register(9) }).await;
        assert!(matches!(reply, RegisterReply::Written(_)), "{reply:?}");
        write_term(&witness, 10).await;
    }
}

#[tokio::test]
async fn write_whose_reply_is_overtaken_leaves_the_register_valid() {
    for is_other_writer_chained in [true, false] {
        let inner = MemoryStore::default();
        let witness = Witness::new(create_store(&inner, Delay::None));
        // It reads and writes like an earlier release.
        let unchained_witness = Witness::new(Arc::new(inner.clone()));
        let version = initialize_register(&witness, GROUP_ID).await;
        let overwrite = async {
            let other_writer = if is_other_writer_chained { &witness } else { &unchained_witness };
            assert_eq!(read_register(other_writer, GROUP_ID).await.unwrap().register.term, Term(7));
            write_term(other_writer, 8).await;
            write_term(&witness, 9).await;
        };
        let reply = write_with_delay(&inner, &version, Delay::Reply, overwrite).await;
        assert!(matches!(reply, RegisterReply::Written(_) | RegisterReply::Unknown), "{reply:?}");
        assert_eq!(read_register(&witness, GROUP_ID).await.unwrap().register.term, Term(9));
    }
}
