use super::*;

const ENDPOINTS: [&str; 3] = ["a", "b", "c"];

/// A connection is its address.
#[derive(Clone, Default)]
struct MockConnector {
    refusing_addresses: Arc<Mutex<Vec<String>>>,
}

impl MockConnector {
    async fn send_request(&self, address: String) -> Result<String, StoreError> {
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

    async fn open_connection(&self, address: &str, _closed: CancellationToken) -> Result<String, StoreError> {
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
