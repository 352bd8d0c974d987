//! Offers probes to relays or to CAS processes without TLS, open-loop with Poisson arrivals. `scripts/measure-probes` runs it.
//!
//! It uses plain sockets instead of the nodes' client, which would take as much of the shared machine as the relays.

use std::{
    error::Error,
    fs,
    io::{Read, Write},
    net::{self, SocketAddr},
    process, thread,
    time::{Duration, Instant},
};

use bytes::BytesMut;
use clap::Parser;
use mio::{Events, Interest, Poll, Token, net::TcpStream};
use prost::Message;
use tokio_util::codec::{Decoder, Encoder, LengthDelimitedCodec};
use twinlog_proto::v1::{WitnessEmpty, WitnessReply, WitnessRequest, witness_reply, witness_request};
use twinlog_witness::cas::PROTOCOL_VERSION;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const POLL_INTERVAL: Duration = Duration::from_micros(100);
const WARMUP_DURATION: Duration = Duration::from_secs(1);
const MEASURED_DURATION: Duration = Duration::from_secs(3);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The unit of the CPU times in /proc.
const CLOCK_TICK: Duration = Duration::from_millis(10);

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', required = true)]
    addresses: Vec<SocketAddr>,
    /// The probes per second to offer, each for 3 s after a warm-up of 1 s
    #[arg(long, value_delimiter = ',', required = true, value_parser = clap::value_parser!(u32).range(1..))]
    rates: Vec<u32>,
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    connections: u32,
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..))]
    threads: u32,
    /// The processes at these addresses, whose CPU time is reported
    #[arg(long, value_name = "PID,...", value_delimiter = ',')]
    process_ids: Vec<u32>,
}

/// The connections of one thread, each with its undecoded bytes.
struct Sender {
    poll: Poll,
    connections: Vec<(TcpStream, LengthDelimitedCodec, BytesMut)>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    twinlog_net::raise_open_file_limit();
    for &rate in &arguments.rates {
        let mut addresses = arguments.addresses.iter().copied().cycle();
        let connection_count = arguments.connections.div_ceil(arguments.threads) as usize;
        let connect = |_| Sender::connect(addresses.by_ref().take(connection_count));
        let senders = (0..arguments.threads).map(connect).collect::<Result<Vec<_>>>()?;
        let thread_rate = f64::from(rate) / f64::from(arguments.threads);
        let start_thread = |sender: Sender| thread::spawn(move || sender.send_probes(thread_rate));
        let threads: Vec<_> = senders.into_iter().map(start_thread).collect();

        let read_cpu_times = || Result::Ok([read_cpu_time(&[process::id()])?, read_cpu_time(&arguments.process_ids)?]);
        thread::sleep(WARMUP_DURATION);
        let start_cpu_times = read_cpu_times()?;
        thread::sleep(MEASURED_DURATION);
        let end_cpu_times = read_cpu_times()?;

        let mut latencies = Vec::new();
        for thread in threads {
            latencies.extend(thread.join().map_err(|_| "a sender has panicked")??);
        }
        latencies.sort_unstable();
        let probe_count = latencies.len();
        let failed_count = latencies.iter().filter(|latency| **latency >= REPLY_TIMEOUT).count();
        let [p50, p99] =
            [50, 99].map(|percent| latencies.get(probe_count * percent / 100).copied().unwrap_or_default());
        let [sender_cpu, receiver_cpu] =
            [0, 1].map(|index| (end_cpu_times[index] - start_cpu_times[index]) / probe_count.max(1) as u32);
        println!(
            "{rate}/s: {failed_count} of {probe_count} failed, p50 {p50:.2?}, p99 {p99:.2?}, \
             CPU per probe {sender_cpu:.1?} to send and {receiver_cpu:.1?} to answer"
        );
    }
    Ok(())
}

/// Returns the user and system time of all `process_ids`.
fn read_cpu_time(process_ids: &[u32]) -> Result<Duration> {
    let mut tick_count = 0;
    for process_id in process_ids {
        let text = fs::read_to_string(format!("/proc/{process_id}/stat"))?;
        let (_command, fields) = text.rsplit_once(") ").ok_or("/proc/PID/stat has no command name")?;
        for field in fields.split(' ').skip(11).take(2) {
            tick_count += field.parse::<u32>()?;
        }
    }
    Ok(CLOCK_TICK * tick_count)
}

impl Sender {
    fn connect(addresses: impl Iterator<Item = SocketAddr>) -> Result<Self> {
        let mut sender = Self { poll: Poll::new()?, connections: Vec::new() };
        for (index, address) in addresses.enumerate() {
            let socket = net::TcpStream::connect(address)?;
            socket.set_nodelay(true)?;
            socket.set_nonblocking(true)?;
            let mut socket = TcpStream::from_std(socket);
            sender.poll.registry().register(&mut socket, Token(index), Interest::READABLE)?;
            sender.connections.push((socket, LengthDelimitedCodec::new(), BytesMut::new()));
        }
        Ok(sender)
    }

    /// Returns the latency of each measured probe from its scheduled time, and [`REPLY_TIMEOUT`] for a failure.
    fn send_probes(mut self, rate: f64) -> Result<Vec<Duration>> {
        let (origin, end_time) = (Instant::now(), WARMUP_DURATION + MEASURED_DURATION);
        let mut latencies = Vec::with_capacity((rate * end_time.as_secs_f64()) as usize);
        let (mut events, mut buffer) = (Events::with_capacity(self.connections.len()), vec![0; 1 << 20]);
        let (mut send_time, mut measured_count) = (Duration::ZERO, 0);
        while send_time < end_time || (latencies.len() < measured_count && origin.elapsed() < end_time + REPLY_TIMEOUT)
        {
            let now = origin.elapsed();
            while send_time < now.min(end_time) {
                self.send_probe(send_time)?;
                measured_count += usize::from(send_time >= WARMUP_DURATION);
                send_time += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
            }
            self.poll.poll(&mut events, Some(Duration::ZERO))?;
            for event in &events {
                let (socket, codec, received_bytes) = &mut self.connections[event.token().0];
                let byte_count = match socket.read(&mut buffer) {
                    Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => 0,
                    result => result?,
                };
                received_bytes.extend_from_slice(&buffer[..byte_count]);
                while let Some(frame) = codec.decode(received_bytes)? {
                    let reply = WitnessReply::decode(frame)?;
                    let scheduled_time = Duration::from_nanos(reply.id);
                    if scheduled_time >= WARMUP_DURATION
                        && matches!(reply.kind, Some(witness_reply::Kind::Acknowledgement(_)))
                    {
                        latencies.push(origin.elapsed() - scheduled_time);
                    }
                }
            }
            thread::sleep((now + POLL_INTERVAL).saturating_sub(origin.elapsed()));
        }
        latencies.resize(measured_count, REPLY_TIMEOUT);
        Ok(latencies)
    }

    /// Sends a probe on a random connection. Its ID is `scheduled_time`.
    fn send_probe(&mut self, scheduled_time: Duration) -> Result<()> {
        let index = rand::random_range(0..self.connections.len());
        let (socket, codec, _) = &mut self.connections[index];
        let kind = Some(witness_request::Kind::Probe(WitnessEmpty {}));
        let request = WitnessRequest { protocol_version: PROTOCOL_VERSION, id: scheduled_time.as_nanos() as u64, kind };
        let mut frame = BytesMut::new();
        codec.encode(bytes::Bytes::from(request.encode_to_vec()), &mut frame)?;
        Ok(socket.write_all(&frame)?)
    }
}
