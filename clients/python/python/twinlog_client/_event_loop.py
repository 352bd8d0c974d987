import asyncio
import weakref

from ._native import CompletionQueue

_completion_queues: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, weakref.ref[CompletionQueue]]
_completion_queues = weakref.WeakKeyDictionary()


def get_completion_queue(loop: asyncio.AbstractEventLoop) -> CompletionQueue:
    """Returns the queue that all clients share on `loop`. Only the loop's reader keeps it alive."""
    reference = _completion_queues.get(loop)
    queue = reference() if reference is not None else None
    if queue is None:
        queue = CompletionQueue()
        loop.add_reader(queue.fileno(), queue.deliver_results)
        _completion_queues[loop] = weakref.ref(queue)
    return queue
