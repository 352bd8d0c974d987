//! Producer state in group 0 that must outlive every change of the release.

use twinlog_client::Client;
use twinlog_net::{Network, ServerIdentity};
use twinlog_proto::v1::log_client::LogClient;
use twinlog_proto::v1::{AppendRequest, Error, ErrorCode, NewRecord, Outcome, TrimRequest};

/// Equals the nodes' `shard.max_producers_per_group`.
const MAX_PRODUCER_COUNT: u64 = 8;

/// An expired producer, and one with an unconfirmed payment and an unconfirmed refusal.
pub struct Producers {
    name: String,
    payment_offset: u64,
    /// Format version 1 stores no fingerprint, so a repeat of the trimmed payment cannot be compared.
    has_fingerprints: bool,
}

pub fn create_request(producer_id: String, sequence: u64, record: NewRecord) -> AppendRequest {
    AppendRequest { group: Some(0), producer_id, sequence, generation: 1, ..AppendRequest::new([record]) }
}

/// Asserts that `error` refuses a repeat, and names the `offset` at which its sequence was applied.
pub fn assert_applied_without_result(error: &Error, offset: u64) {
    assert_eq!((error.code(), error.outcome()), (ErrorCode::ResultDiscarded, Outcome::Unknown), "{error}");
    assert!(error.message.contains(&format!("was applied at offset {offset} ")), "{error}");
}

impl Producers {
    /// Writes the producers' requests and trims their records. This expires all earlier producers of the group.
    pub async fn create(client: &Client, name: &str) -> Self {
        let mut producers = Self { name: name.to_owned(), payment_offset: 0, has_fingerprints: true };
        client.append(producers.create_expired_request()).await.unwrap();
        for number in 0..MAX_PRODUCER_COUNT {
            client.append(create_request(format!("{name}-{number}"), 1, NewRecord::put("key", "value"))).await.unwrap();
        }
        assert!(client.append(producers.create_overdraft()).await.unwrap_err().logged);
        producers.payment_offset = client.append(producers.create_payment()).await.unwrap().first_offset;
        client.trim(TrimRequest { before_offset: producers.payment_offset + 1, ..Default::default() }).await.unwrap();
        producers
    }

    /// Returns the result of [`Self::create`] on an empty group of `format_version`.
    pub fn expect_first(name: &str, format_version: u32) -> Self {
        Self { name: name.to_owned(), payment_offset: 1 + MAX_PRODUCER_COUNT, has_fingerprints: format_version > 1 }
    }

    fn create_expired_request(&self) -> AppendRequest {
        create_request(format!("{}-expired", self.name), 1, NewRecord::put("key", "expired"))
    }

    /// After the payment, this would succeed if its refusal were forgotten.
    fn create_overdraft(&self) -> AppendRequest {
        create_request(self.name.clone(), 1, NewRecord::add_to_balance(self.name.clone(), -5, Some(0)))
    }

    fn create_payment(&self) -> AppendRequest {
        create_request(self.name.clone(), 2, NewRecord::add_to_balance(self.name.clone(), 100, None))
    }

    /// Repeats the requests at each node, so that nodes of either release forward them.
    pub async fn verify_results(&self, endpoints: &[String]) {
        for address in endpoints {
            let mut stub = LogClient::new(Network::default().create_channel(address, ServerIdentity::Node).unwrap());
            let result = stub.append(self.create_payment()).await;
            if self.has_fingerprints {
                let reply = result.unwrap().into_inner();
                assert_eq!(
                    (reply.first_offset, reply.deduplicated, reply.balances),
                    (self.payment_offset, true, vec![100])
                );
            } else {
                assert_applied_without_result(&result.unwrap_err().into(), self.payment_offset);
            }
            let refusal = Error::from(stub.append(self.create_overdraft()).await.unwrap_err());
            assert_eq!((refusal.code(), refusal.logged), (ErrorCode::Overdraft, true), "{refusal}");
            let expiry = Error::from(stub.append(self.create_expired_request()).await.unwrap_err());
            assert_eq!(expiry.code(), ErrorCode::ProducerExpired, "{expiry}");
        }
    }
}
