use super::filter::KeyFilter;
use super::*;

fn hash_number(number: u64) -> KeyHash {
    KeyHasher::new([3; 16]).hash_key(&number.to_le_bytes())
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
