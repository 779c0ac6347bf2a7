//! Linux's word that the time of day has jumped.

use std::fs::File;
use std::io::{self, Read as _};
use std::os::fd::FromRawFd as _;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Ready once the system's clock has been set since this call, or the machine has slept. It is never ready if the
/// system refuses to tell. It needs a runtime with I/O.
pub fn clock_jump() -> impl Future<Output = ()> {
    let timer = endless_timer().and_then(|timer| {
        // SAFETY: a file owns its descriptor, and nothing takes it out.
        unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }.map_err(Into::into)
    });
    async move {
        if let Ok(timer) = timer {
            let read = timer.async_io(Interest::READABLE, |mut it| it.read(&mut [0; 8]));
            if (read.await).is_err_and(|it| it.raw_os_error() == Some(libc::ECANCELED)) {
                return;
            }
        }
        std::future::pending().await
    }
}

/// A jump cancels it.
fn endless_timer() -> io::Result<File> {
    // SAFETY: zeros are a valid setting, which outlives the call. The descriptor is new, and so only ours.
    unsafe {
        let timer =
            libc::timerfd_create(libc::CLOCK_REALTIME, libc::TFD_CLOEXEC | libc::TFD_NONBLOCK);
        if timer < 0 {
            return Err(io::Error::last_os_error());
        }
        let (file, mut setting) = (
            File::from_raw_fd(timer),
            std::mem::zeroed::<libc::itimerspec>(),
        );
        setting.it_value.tv_sec = libc::c_long::MAX as _;
        let flags = libc::TFD_TIMER_ABSTIME | libc::TFD_TIMER_CANCEL_ON_SET;
        match libc::timerfd_settime(timer, flags, &setting, std::ptr::null_mut()) {
            0 => Ok(file),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
