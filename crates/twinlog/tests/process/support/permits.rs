//! Bounds the disk space that the clusters of one test binary take at once.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

const MAX_TESTS_WITH_CLUSTERS: usize = 8;

static PERMITS: Semaphore = Semaphore::const_new(MAX_TESTS_WITH_CLUSTERS);

/// All clusters of a test share one permit. With one permit for each cluster, tests that start a second cluster can
/// hold all permits and deadlock.
pub type TestPermit = Arc<OnceCell<SemaphorePermit<'static>>>;

thread_local! {
    /// The future of a test runs on that test's thread.
    static CURRENT_PERMIT: RefCell<Weak<OnceCell<SemaphorePermit<'static>>>> = RefCell::default();
}

/// Returns the permit of the calling test, and waits only if that test has none.
pub async fn acquire_test_permit() -> TestPermit {
    let permit = CURRENT_PERMIT.with_borrow(Weak::upgrade).unwrap_or_default();
    CURRENT_PERMIT.set(Arc::downgrade(&permit));
    permit.get_or_init(async || PERMITS.acquire().await.unwrap()).await;
    permit
}

#[tokio::test(flavor = "multi_thread")]
async fn further_clusters_of_a_test_wait_for_no_permit() {
    let mut permits = vec![acquire_test_permit().await];
    for _ in 0..MAX_TESTS_WITH_CLUSTERS {
        let permit = tokio::time::timeout(std::time::Duration::ZERO, acquire_test_permit()).await;
        permits.push(permit.expect("the test already has a permit"));
    }
}
