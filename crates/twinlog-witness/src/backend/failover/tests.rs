use super::*;

const ENDPOINTS: [&str; 3] = ["a", "b", "c"];

/// A connection is its address.
#[derive(Clone, Default)]
struct MockConnector {
    refusing_addresses: Arc<Mutex<Vec<String>>>,
    /// By address, the delay of each reply.
    delays: Arc<Mutex<BTreeMap<String, Duration>>>,
    connection_count: Arc<AtomicUsize>,
    resolved_endpoints: watch::Sender<Vec<String>>,
}

impl MockConnector {
    async fn send_request(&self, address: String) -> Result<String, StoreError> {
        let delay = self.delays.lock().unwrap().get(&address).copied();
        sleep(delay.unwrap_or_default()).await;
        let is_refused = self.refusing_addresses.lock().unwrap().contains(&address);
        if is_refused { Err(StoreError::Refused("learner".into())) } else { Ok(address) }
    }

    fn create_failover(&self) -> Failover<Self> {
        Failover::new(self.clone(), ENDPOINTS.map(String::from).into())
    }
}

impl Connector for MockConnector {
    type Connection = String;

    const SILENCE_INTERVAL: Duration = Duration::from_millis(100);
    const MAX_SEARCH_DELAY: Duration = Duration::from_secs(2);

    async fn resolve_endpoints(&self, endpoints: Vec<String>) {
        self.resolved_endpoints.send_replace(endpoints);
        std::future::pending().await
    }

    async fn open_connection(&self, address: &str, _closed: CancellationToken) -> Result<String, StoreError> {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        Ok(address.into())
    }

    async fn check_health(&self, address: &String) -> Result<(), StoreError> {
        self.send_request(address.clone()).await.map(drop)
    }
}

#[tokio::test]
async fn endpoint_that_starts_to_refuse_is_replaced() {
    let connector = MockConnector::default();
    let failover = connector.create_failover();
    let run_call = || failover.run_call(|address| connector.send_request(address));
    let first_address = run_call().await.unwrap();
    sleep(MockConnector::SILENCE_INTERVAL * 5).await;
    connector.refusing_addresses.lock().unwrap().push(first_address.clone());
    assert_eq!(run_call().await, Err(StoreError::Refused("learner".into())));
    sleep(MockConnector::SILENCE_INTERVAL * 5).await;
    let deadline = Instant::now() + Duration::from_secs(20);
    while run_call().await.is_err() && Instant::now() < deadline {
        // No call is pending, or follows another, within a silence interval.
        sleep(MockConnector::SILENCE_INTERVAL * 5).await;
    }
    assert_ne!(run_call().await.unwrap(), first_address);
}

#[tokio::test]
async fn refusal_is_final_only_if_every_endpoint_refuses() {
    for healthy_address in ["a", "b", "c", "none"] {
        let connector = MockConnector::default();
        let refusing_addresses = ENDPOINTS.into_iter().filter(|address| *address != healthy_address);
        connector.refusing_addresses.lock().unwrap().extend(refusing_addresses.map(String::from));
        let expected_result = match healthy_address {
            "none" => Err(StoreError::Refused("learner".into())),
            address => Ok(address.into()),
        };
        // Each client starts at a random endpoint.
        for _ in 0..10 {
            assert_eq!(
                connector.create_failover().run_call(|address| connector.send_request(address)).await,
                expected_result
            );
        }
    }
}

#[tokio::test]
async fn store_that_stays_slow_causes_one_search_for_another_endpoint() {
    let connector = MockConnector::default();
    let failover = connector.create_failover();
    let run_call = || failover.run_call(|address| connector.send_request(address));
    run_call().await.unwrap();
    connector.delays.lock().unwrap().extend(ENDPOINTS.map(|address| (address.into(), Duration::from_millis(900))));
    let mut connection_counts = Vec::new();
    for _ in 0..10 {
        run_call().await.unwrap();
        connection_counts.push(connector.connection_count.load(Ordering::Relaxed));
    }
    assert_eq!(connection_counts[3], connection_counts[9], "{connection_counts:?}");

    let address = run_call().await.unwrap();
    connector.delays.lock().unwrap().insert(address.clone(), Duration::from_secs(3600));
    run_call().await.unwrap_err();
    assert_ne!(run_call().await.unwrap(), address);
}

#[tokio::test(start_paused = true)]
async fn storm_of_a_large_cluster_opens_no_connection() {
    for (node_count, delay_ms, is_search_expected) in [(100, 350, true), (2000, 350, false), (2000, 600, true)] {
        let connector = MockConnector::default();
        let failover = connector.create_failover();
        failover.set_node_count(node_count);
        let run_call = || failover.run_call(|address| connector.send_request(address));
        run_call().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let delay = Duration::from_millis(delay_ms);
        connector.delays.lock().unwrap().extend(ENDPOINTS.map(|address| (address.into(), delay)));
        // The queue is gone once the call has passed it.
        let end_storm = async {
            sleep(delay / 2).await;
            connector.delays.lock().unwrap().values_mut().for_each(|remaining_delay| *remaining_delay = delay / 2);
        };
        tokio::join!(run_call(), end_storm).0.unwrap();
        let has_searched = connector.connection_count.load(Ordering::Relaxed) > 1;
        assert_eq!(has_searched, is_search_expected, "{node_count} nodes, {delay_ms} ms");
    }
}

#[tokio::test]
async fn call_on_a_replaced_connection_fails_only_if_its_process_is_silent() {
    for is_silent in [false, true] {
        let connector = MockConnector::default();
        let failover = connector.create_failover();
        let address = failover.run_call(|address| connector.send_request(address)).await.unwrap();
        let delay = Duration::from_millis(if is_silent { 60_000 } else { 500 });
        connector.delays.lock().unwrap().insert(address, delay);
        let result = failover.run_call(|_| sleep(delay * 6).map(Ok)).await;
        assert_eq!(result.is_err(), is_silent);
    }
}

#[tokio::test]
async fn unused_endpoints_are_resolved_without_delaying_a_call() {
    let connector = MockConnector::default();
    connector.create_failover().run_call(|address| connector.send_request(address)).await.unwrap();
    assert_eq!(*connector.resolved_endpoints.borrow(), ENDPOINTS);
}
