//! The calls that may take long.

use std::ffi::c_char;
use std::ptr::null_mut;
use std::time::Duration;

use lanternway_app::{App, Result, Session};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::convert::{answer, bytes, contained};

/// What C knows as `lanternway_task`.
pub(crate) type Task = lanternway_app::Task<Box<RawValue>>;

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_refresh(client: &Session) -> Box<Task> {
    start(client, |app| async move { app.refresh().await })
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_refresh_within(client: &Session, limit_ms: u32) -> Box<Task> {
    start(
        client,
        |app| async move { app.refresh_within(limit_ms).await },
    )
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_list_after(client: &Session, period: u64) -> Box<Task> {
    start(
        client,
        |app| async move { Ok(app.list_after(period).await) },
    )
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_details(client: &Session) -> Box<Task> {
    start(client, |app| async move { app.details().await })
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_flush(client: &Session) -> Box<Task> {
    start(client, |app| async move { app.flush().await })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn lanternway_import_list(
    client: &Session,
    text: *const u8,
    length: usize,
) -> Box<Task> {
    // SAFETY: the header asks for that.
    let text = unsafe { bytes(text, length) }.to_vec();
    start(client, |app| async move { app.import_list(&text).await })
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_task_wait(task: &mut Task, timeout_ms: u32) -> *mut c_char {
    let limit = Duration::from_millis(timeout_ms.into());
    let ended = contained(|| task.wait(limit).transpose()).transpose();
    ended.map_or(null_mut(), |outcome| answer(|| outcome))
}

#[unsafe(no_mangle)]
pub extern "C" fn lanternway_task_free(task: Option<Box<Task>>) {
    drop(task);
}

fn start<T: Serialize, F>(client: &Session, call: impl FnOnce(App) -> F) -> Box<Task>
where
    F: Future<Output = Result<T>> + Send + 'static,
{
    Box::new(client.start(|app| {
        let call = call(app);
        async { Ok(to_raw_value(&call.await?).expect("records are plain")) }
    }))
}
