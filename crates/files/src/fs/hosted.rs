//! As much of `std::fs` as a client uses, over the files that JavaScript keeps for it.

use std::cell::OnceCell;
use std::ffi::OsString;
use std::io::{self, Cursor, Read, Write};
use std::path::{Path, PathBuf};

use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    /// The files. The npm package's `Files` describes each method.
    #[derive(Clone)]
    pub type Host;
    #[wasm_bindgen(method)]
    fn turn(this: &Host, work: JsValue);
    #[wasm_bindgen(method, catch)]
    fn read(this: &Host, path: &str) -> Result<Vec<u8>, js_sys::Error>;
    #[wasm_bindgen(method, catch)]
    fn create(this: &Host, path: &str, is_new: bool) -> Result<Writer, js_sys::Error>;
    #[wasm_bindgen(method, catch)]
    fn size(this: &Host, path: &str) -> Result<Option<f64>, js_sys::Error>;
    #[wasm_bindgen(method, catch)]
    fn list(this: &Host, folder: &str) -> Result<Vec<String>, js_sys::Error>;
    #[wasm_bindgen(method, catch)]
    fn rename(this: &Host, from: &str, to: &str) -> Result<(), js_sys::Error>;
    #[wasm_bindgen(method, catch)]
    fn remove(this: &Host, path: &str) -> Result<(), js_sys::Error>;
    #[wasm_bindgen(method, catch, js_name = makeFolder)]
    fn make_folder(this: &Host, path: &str) -> Result<(), js_sys::Error>;

    type Writer;
    #[wasm_bindgen(method, catch)]
    fn append(this: &Writer, bytes: &[u8]) -> Result<(), js_sys::Error>;
    #[wasm_bindgen(method, catch)]
    fn sync(this: &Writer) -> Result<(), js_sys::Error>;
    #[wasm_bindgen(method, catch)]
    fn close(this: &Writer) -> Result<(), js_sys::Error>;
}

thread_local! {
    static HOST: OnceCell<Host> = const { OnceCell::new() };
}

/// Gives this instance its files. Only the first call counts.
pub fn mount(host: Host) {
    HOST.with(|it| drop(it.set(host)));
}

/// Runs `work` when the files may be used, which a browser allows only within a transaction.
pub fn in_turn(work: impl FnOnce() + 'static) {
    match host() {
        Ok(host) => host.turn(Closure::once_into_js(work)),
        Err(_) => work(),
    }
}

fn host() -> io::Result<Host> {
    (HOST.with(|it| it.get().cloned())).ok_or(io::ErrorKind::Unsupported.into())
}

fn ask<T>(
    path: impl AsRef<Path>,
    call: impl FnOnce(&Host, &str) -> Result<T, js_sys::Error>,
) -> io::Result<T> {
    call(&host()?, &path.as_ref().to_string_lossy()).map_err(failure)
}

/// It tells apart a missing file, and the failures with which a client still starts.
fn failure(error: js_sys::Error) -> io::Error {
    let code = js_sys::Reflect::get(&error, &"code".into()).ok();
    let kind = match code.and_then(|it| it.as_string()).as_deref() {
        Some("EACCES" | "EPERM") => io::ErrorKind::PermissionDenied,
        Some("ENOENT") => io::ErrorKind::NotFound,
        Some("EROFS") => io::ErrorKind::ReadOnlyFilesystem,
        Some("ENOSPC" | "EDQUOT") => io::ErrorKind::StorageFull,
        _ => io::ErrorKind::Other,
    };
    io::Error::new(kind, String::from(error.message()))
}

/// As [`std::fs::File`]. One that is opened to be read is read whole at once.
pub struct File {
    content: Cursor<Vec<u8>>,
    writer: Option<Writer>,
}

#[expect(missing_docs, reason = "each is as in `std::fs`")]
impl File {
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let (content, writer) = (Cursor::new(ask(path, Host::read)?), None);
        Ok(Self { content, writer })
    }

    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        ask(path, |host, path| host.create(path, false)).map(Self::written_by)
    }

    pub fn create_new(path: impl AsRef<Path>) -> io::Result<Self> {
        ask(path, |host, path| host.create(path, true)).map(Self::written_by)
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        Ok(Metadata(Some(self.content.get_ref().len() as u64)))
    }

    pub fn sync_all(&self) -> io::Result<()> {
        self.writer()?.sync().map_err(failure)
    }

    fn written_by(writer: Writer) -> Self {
        let (content, writer) = (Cursor::default(), Some(writer));
        Self { content, writer }
    }

    fn writer(&self) -> io::Result<&Writer> {
        (self.writer.as_ref()).ok_or(io::ErrorKind::PermissionDenied.into())
    }
}

impl Read for File {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.content.read(buffer)
    }
}

impl Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer()?.append(bytes).map_err(failure)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for File {
    fn drop(&mut self) {
        let _ = self.writer.as_ref().map(Writer::close);
    }
}

/// As [`std::fs::Metadata`]. Only a file has a length.
pub struct Metadata(Option<u64>);

#[expect(
    missing_docs,
    clippy::len_without_is_empty,
    reason = "each is as in `std::fs`"
)]
impl Metadata {
    pub fn len(&self) -> u64 {
        self.0.unwrap_or(0)
    }

    pub fn is_file(&self) -> bool {
        self.0.is_some()
    }

    pub fn is_dir(&self) -> bool {
        self.0.is_none()
    }
}

/// As [`std::fs::DirEntry`].
pub struct DirEntry(PathBuf);

#[expect(missing_docs, reason = "each is as in `std::fs`")]
impl DirEntry {
    pub fn path(&self) -> PathBuf {
        self.0.clone()
    }

    pub fn file_name(&self) -> OsString {
        self.0.file_name().unwrap_or_default().into()
    }

    pub fn file_type(&self) -> io::Result<Metadata> {
        metadata(&self.0)
    }
}

/// As [`std::fs::read_dir`].
pub fn read_dir(folder: &Path) -> io::Result<impl Iterator<Item = io::Result<DirEntry>>> {
    let names = ask(folder, Host::list)?.into_iter();
    Ok(names.map(|name| Ok(DirEntry(folder.join(name)))))
}

/// As [`std::fs::metadata`].
pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    Ok(Metadata(ask(path, Host::size)?.map(|bytes| bytes as u64)))
}

pub use metadata as symlink_metadata;

/// As [`std::fs::rename`], and durable.
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    let to = to.as_ref().to_string_lossy();
    ask(from, |host, from| host.rename(from, &to))
}

/// As [`std::fs::remove_file`].
pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    ask(path, Host::remove)
}

/// As [`std::fs::create_dir_all`], and durable.
pub fn create_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    ask(path, Host::make_folder)
}

/// Makes a file's content durable.
pub(crate) fn sync(file: &File) -> io::Result<()> {
    file.sync_all()
}

/// The host makes names durable as it changes them.
pub(crate) fn sync_folder(_: &Path) -> io::Result<()> {
    Ok(())
}

/// Files have no identity there, and no locks that would need one.
pub(crate) fn is_same_file(_: &std::fs::File, _: &Path) -> bool {
    false
}
