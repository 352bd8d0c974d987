//! Fills fjall as a key index would, in one sorted batch per checkpoint. Usage: DIRECTORY KEY_COUNT

use std::time::{Duration, Instant};

fn read_process_value(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok()).unwrap()
}

/// A group ID and a 16-byte key that is spread like a hash.
fn format_key(number: u64) -> Vec<u8> {
    let spread = u128::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    [&((number % 13) as u32).to_be_bytes()[..], &spread.to_be_bytes()].concat()
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let key_count: u64 = arguments[2].parse().unwrap();
    let open = || {
        let database = fjall::Database::builder(&arguments[1]).open().unwrap();
        (database.keyspace("keys", fjall::KeyspaceCreateOptions::default).unwrap(), database)
    };
    let (keys, database) = open();
    for first in (0..key_count).step_by(125_000) {
        let mut rows: Vec<_> = (first..first + 125_000).map(|number| (format_key(number), number)).collect();
        rows.sort();
        let mut batch = database.batch();
        rows.into_iter().for_each(|(key, number)| batch.insert(&keys, key, number.to_le_bytes()));
        batch.commit().unwrap();
        database.persist(fjall::PersistMode::SyncData).unwrap();
    }
    std::thread::sleep(Duration::from_secs(5));
    println!(
        "{:.1} B/key written, {:.1} B/key on disk, peak memory {} MB",
        read_process_value("io", "wchar:") as f64 / key_count as f64,
        keys.disk_space() as f64 / key_count as f64,
        read_process_value("status", "VmHWM:") / 1000
    );
    drop((keys, database));
    let start_time = Instant::now();
    let (keys, _database) = open();
    println!("reopened in {:?}", start_time.elapsed());
    let start_time = Instant::now();
    (0..3000).for_each(|number| assert!(keys.get(format_key(number * 7_654_321 % key_count)).unwrap().is_some()));
    println!("{:?} per lookup", start_time.elapsed() / 3000);
}
