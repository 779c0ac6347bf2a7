//! UniFFI's generator, built here so that its version is the library's.

fn main() {
    uniffi::uniffi_bindgen_main();
}
