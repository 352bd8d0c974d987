//! Golden bytes of the state sync messages.

use twinlog_consensus::{Subterm, Term};

use super::*;
use crate::disk::manifest::tests::create_sample_replica;
use crate::golden::assert_golden_bytes;

fn create_sample_messages() -> [Message; 7] {
    let prefix = Prefix {
        id: 1,
        compacted_index: LogIndex(2),
        reference_index: LogIndex(3),
        dropped_tombstone_index: LogIndex(4),
        full_compaction_offset: 5,
    };
    let last_epoch = Some(Epoch { term: Term(6), subterm: Subterm(7) });
    let request = ChunkRequest { download_id: 8, first_index: LogIndex(9), last_index: LogIndex(10), last_epoch };
    let summary = create_sample_replica().checkpoint.summary.clone();
    let generation = Some(Generation(11));
    [
        Message::Offer(Offer { state_sync_id: 12, summary, state: "state".into(), prefix, context: "context".into() }),
        Message::Probe { state_sync_id: 13 },
        Message::InProgress { state_sync_id: 14 },
        Message::Ended { state_sync_id: 15, installed_index: Some(LogIndex(16)) },
        Message::RequestChunk(request),
        Message::Chunk(ChunkHeader { request, last_index: LogIndex(17), prefix, generation, checksum: 18 << 24 }),
        Message::ChunkUnavailable(request),
    ]
}

#[test]
fn messages_have_their_golden_bytes() {
    for version in ClusterVersion::ALL {
        let mut all_bytes = Vec::new();
        for message in create_sample_messages() {
            let bytes = message.encode(version, GroupId(300), b"entries");
            let expected = (version, GroupId(300), message, Bytes::from("entries"));
            assert_eq!(format!("{:?}", Message::decode(&bytes).unwrap()), format!("{expected:?}"));
            all_bytes.extend(bytes);
        }
        assert_golden_bytes(version.into(), "transfer-messages", &all_bytes);
    }
}

#[test]
fn unknown_version_is_refused() {
    let mut bytes = Message::Probe { state_sync_id: 1 }.encode(ClusterVersion::NEWEST, GroupId(0), &[]).to_vec();
    bytes[0] += 1;
    assert!(Message::decode(&bytes.into()).unwrap_err().to_string().contains("format version"));
}

#[test]
fn every_flipped_bit_of_a_header_is_rejected() {
    for message in create_sample_messages() {
        let bytes = message.encode(ClusterVersion::NEWEST, GroupId(300), &[]);
        for bit_index in 0..8 * bytes.len() {
            let mut corrupt_bytes = bytes.to_vec();
            corrupt_bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(Message::decode(&corrupt_bytes.into()).is_err(), "bit {bit_index} of {message:?}");
        }
    }
}
