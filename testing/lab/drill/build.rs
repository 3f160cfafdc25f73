//! Compiles the library that the drill preloads into a server to slow its syncs and step its clock.

use std::{env, path::PathBuf};

const SOURCE: &str = "src/host/preload.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let library =
        PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join("preload.so");
    // `cc` itself only makes static archives, so borrow its choice of compiler and link by hand.
    let mut compile = cc::Build::new()
        .debug(false)
        .opt_level(2)
        .get_compiler()
        .to_command();
    compile
        .args(["-shared", "-fPIC", SOURCE, "-ldl", "-o"])
        .arg(library);
    let status = compile.status().expect("a C compiler is installed");
    assert!(status.success(), "{SOURCE} did not compile");
}
