"""After Ctrl-C, `asyncio.run` waits for the threads of `to_thread` before it raises, and tells them nothing."""

import sys
import threading
import traceback


def is_abandoned() -> bool:
    """Whether this is such a thread, and Ctrl-C is ending the main thread's event loop."""
    if not threading.current_thread().name.startswith("asyncio_"):
        return False
    main = threading.main_thread().ident or 0
    handled: object = sys._current_exceptions().get(main)
    # Python 3.11 gives the exception between its type and its traceback.
    if not isinstance(handled[1] if isinstance(handled, tuple) else handled, KeyboardInterrupt):
        return False
    # The program may have caught it, and be running another loop.
    frames = traceback.walk_stack(sys._current_frames()[main])
    return any(frame.f_code is sys.modules["asyncio"].Runner.close.__code__ for frame, _ in frames)
