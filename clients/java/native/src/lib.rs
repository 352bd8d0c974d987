//! The native methods of the class `NativeLibrary`. They wrap the Rust client, so routing and retries exist once.

mod completions;
mod connection;
mod messages;

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;
use jni::errors::Result;
use jni::objects::{JByteArray, JClass};
use jni::sys::{jint, jlong};
use jni::{Env, NativeMethod, native_method};
use prost::Message;

use crate::connection::Connection;

/// Threads free each other's requests and replies, which contends for the locks of the C library's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Java holds keys of this map and no pointers, so a call that races with `close` is safe.
static CONNECTIONS: RwLock<BTreeMap<jlong, Arc<Connection>>> = RwLock::new(BTreeMap::new());

const _: &[NativeMethod] = &[
    native_method! {
        java_type = "twinlog.client.NativeLibrary",
        static extern fn open_connection(handle: jlong, options: jbyte[]) -> jbyte[],
    },
    native_method! {
        java_type = "twinlog.client.NativeLibrary",
        static extern fn submit_command(handle: jlong, command: jbyte[]) -> jboolean,
    },
    native_method! {
        java_type = "twinlog.client.NativeLibrary",
        static extern fn receive_completions(handle: jlong) -> jbyte[],
    },
    native_method! {
        java_type = "twinlog.client.NativeLibrary",
        static extern fn find_group(handle: jlong, key: jbyte[]) -> jint,
    },
    native_method! {
        java_type = "twinlog.client.NativeLibrary",
        static extern fn get_group_count(handle: jlong) -> jint,
    },
    native_method! {
        java_type = "twinlog.client.NativeLibrary",
        static extern fn close_connection(handle: jlong),
    },
];

fn find_connection(handle: jlong) -> Option<Arc<Connection>> {
    CONNECTIONS.read().unwrap_or_else(PoisonError::into_inner).get(&handle).cloned()
}

fn decode_message<M: Message + Default>(env: &Env<'_>, array: &JByteArray<'_>) -> Result<M> {
    Ok(M::decode(Bytes::from(env.convert_byte_array(array)?)).expect("the Java classes have the same schema"))
}

fn encode_message<'local>(env: &mut Env<'local>, message: Option<impl Message>) -> Result<JByteArray<'local>> {
    message.map_or_else(|| Ok(JByteArray::default()), |message| env.byte_array_from_slice(&message.encode_to_vec()))
}

fn open_connection<'local>(
    env: &mut Env<'local>,
    _: JClass<'local>,
    handle: jlong,
    options: JByteArray<'local>,
) -> Result<JByteArray<'local>> {
    let result = Connection::open(decode_message(env, &options)?).map(|connection| {
        CONNECTIONS.write().unwrap_or_else(PoisonError::into_inner).insert(handle, Arc::new(connection));
    });
    encode_message(env, result.err())
}

fn submit_command(env: &mut Env<'_>, _: JClass<'_>, handle: jlong, command: JByteArray<'_>) -> Result<bool> {
    let command = decode_message(env, &command)?;
    Ok(find_connection(handle).is_some_and(|connection| connection.submit_command(command)))
}

fn receive_completions<'local>(env: &mut Env<'local>, _: JClass<'local>, handle: jlong) -> Result<JByteArray<'local>> {
    // This reference outlives the lock below, because the drop of the last connection waits for the runtime's threads.
    let connection = find_connection(handle);
    let batch = connection.as_ref().and_then(|connection| connection.receive_completions());
    if batch.is_none() {
        CONNECTIONS.write().unwrap_or_else(PoisonError::into_inner).remove(&handle);
    }
    encode_message(env, batch)
}

fn find_group(env: &mut Env<'_>, _: JClass<'_>, handle: jlong, key: JByteArray<'_>) -> Result<jint> {
    let key = env.convert_byte_array(&key)?;
    let metadata = find_connection(handle).and_then(|connection| connection.get_initial_metadata());
    Ok(metadata.and_then(|metadata| metadata.find_group(&key)).map_or(-1, u32::cast_signed))
}

fn get_group_count(_: &mut Env<'_>, _: JClass<'_>, handle: jlong) -> Result<jint> {
    let metadata = find_connection(handle).and_then(|connection| connection.get_initial_metadata());
    Ok(metadata.map_or(-1, |metadata| metadata.get_group_count() as jint))
}

fn close_connection(_: &mut Env<'_>, _: JClass<'_>, handle: jlong) -> Result<()> {
    if let Some(connection) = find_connection(handle) {
        connection.close();
    }
    Ok(())
}
