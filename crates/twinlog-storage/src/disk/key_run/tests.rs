use super::filter::KeyFilter;
use super::*;
use crate::StoredVersion;

fn hash_number(number: u64) -> KeyHash {
    KeyHasher::new([3; 16]).hash_key(&number.to_le_bytes())
}

#[test]
fn page_with_a_checksum_seed_has_its_golden_bytes_and_is_valid_only_at_its_position() {
    let geometry = Geometry {
        format_version: StoredVersion::V2,
        page_bytes: 256,
        partition_page_count: 8,
        total_page_bytes: 9 * 256,
        checksum_seed: Some(7),
    };
    let mut page = b"rows".to_vec();
    geometry.write_page_checksum(&mut page, true);
    crate::golden::assert_golden_bytes(StoredVersion::V4, "key-run-page", &page);
    assert_eq!(geometry.verify_page(9, &page), Ok(&b"rows"[..]));
    assert!(geometry.verify_page(8, &page).is_err());
    assert!(Geometry { checksum_seed: Some(8), ..geometry }.verify_page(9, &page).is_err());
}

#[test]
fn filter_has_every_key_and_few_false_positives() {
    const KEY_COUNT: u64 = 50_000;
    let hashes: Vec<_> = (0..KEY_COUNT).map(hash_number).collect();
    for (bits_per_key, max_false_positive_count) in [(10, 1200), (16, 150)] {
        let filter = KeyFilter::build(&hashes, hashes.len() * bits_per_key / 8);
        assert!(hashes.iter().all(|hash| filter.may_contain(*hash)));
        let absent_hashes = (KEY_COUNT..KEY_COUNT + 100_000).map(hash_number);
        let false_positive_count = absent_hashes.filter(|hash| filter.may_contain(*hash)).count();
        assert!(false_positive_count <= max_false_positive_count, "{false_positive_count} at {bits_per_key} bits");
    }
}
