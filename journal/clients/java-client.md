# The Java client, and the cost of a submission

## Interface

| Option | Assessment |
|---|---|
| grpc-java with its own routing | Routing, hedging and producers would exist twice. |
| Hand-written request classes over JNI | No dependency, but every field is written again in Java and in Rust, as for Python. |
| The foreign function API | Needs Java 22. Services still run on 17. |
| **Generated protobuf classes, passed to Rust as bytes** | Chosen. A new field needs no change to the binding, and there are six native methods. It needs `protobuf-java`. |

`java_package` is the package that `protoc` already derived, and `java_multiple_files` stays off, so stubs that users generate again still compile.

Rust never calls into the VM. One Java thread fetches batches of results, and an executor completes their futures. Completing them on that thread
would be cheaper, but a `join` in a dependent action would then deadlock the client, so it is only an option.

## One thread could not submit 100,000 calls/s

The sending thread was half idle, and still fell behind by seconds. It took the dispatcher's lock twice per payment, for `findGroup` and the
submission, and slept whenever a connection held that lock for a batch of replies. Now `Client::submit` appends to a queue that a task drains,
and both bindings route keys by their first metadata. Java also got mimalloc in the same step, so the three gains are not separated.

Single runs of `Benchmark.java` and `benchmark.py` on a machine with a load of about 50 on 32 cores, against four nodes on tmpfs, as p50 / p99 in ms:

| | Before | After |
|---|---|---|
| Java, 100,000/s | 986 / 2,034 | 5.8 / 19.7 |
| Python with `submit_append`, 50,000/s | 7.3 / 61.7 | 1.8 / 6.4 |

Python keeps the C library's allocator: its workers fork, and it did not need the gain.
