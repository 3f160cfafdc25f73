//! The command line: the server, and all that an operator needs, in one binary.

// First, so that every other module has its macros.
#[macro_use]
mod printing;

mod anycast;
mod archiving;
mod blocks;
mod bridge;
mod commands;
mod consent;
mod cursor_file;
mod delivery;
mod earlier_versions;
mod endings;
mod escape;
mod group;
mod handover;
mod harm;
mod help;
mod late_endings;
mod local;
mod logging;
mod losses;
mod mandate;
mod mounts;
mod new_sites;
mod order_size;
mod overview;
mod page;
mod passphrases;
mod purging;
mod reach;
mod readers;
mod rotated_file;
mod safety;
mod selection;
mod signals;
mod silence;
mod sink;
mod spreadsheet;
mod survey;
mod survival;
mod text;
mod times;
mod unconfirmed;
mod unfinished_replacement;
mod vehicle_list;
mod vehicle_status;
mod waiting;

use std::{
    io,
    path::PathBuf,
    process::ExitCode,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};

use authority::Paths;
use clap::Parser;

#[cfg(panic = "abort")]
compile_error!(
    "the log's engine panics on a failing disk, which a server can outlive only if panics unwind"
);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Saves and acknowledges a fleet's reports, at whichever server of an anycast group they reach.
#[derive(Parser)]
#[command(
    name = "wrenfield",
    version = concat!(env!("CARGO_PKG_VERSION"), " (", env!("WRENFIELD_COMMIT"), ")"),
    help_template = help::template(&commands::listing()),
    after_help = "New here? Run `wrenfield up`. For a command's details, run `wrenfield help COMMAND`.",
    max_term_width = help::WIDTH
)]
struct Arguments {
    /// The group's directory, as `up` or `init` wrote it
    #[arg(
        long,
        global = true,
        env = "WRENFIELD_DIR",
        default_value = "wrenfield-group",
        display_order = 100
    )]
    dir: PathBuf,
    /// The list of vehicles' revocations, replaced keys and erasures, which a recovery or a restore repeats [default: endings.jsonl in the directory]
    #[arg(
        long,
        global = true,
        env = "WRENFIELD_ENDINGS",
        value_name = "FILE",
        display_order = 101
    )]
    endings: Option<PathBuf>,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let code = run();
    skip_exit_handlers(code);
    code
}

/// The TLS library's would destroy its source of randomness, and any thread that is still at work would then abort the
/// process at its next handshake. The last handler to be registered runs first, once standard output has been flushed.
#[expect(unsafe_code)]
fn skip_exit_handlers(code: ExitCode) {
    static CODE: AtomicU8 = AtomicU8::new(0);
    extern "C" fn end() {
        // SAFETY: it only ends the process.
        unsafe { libc::_exit(CODE.load(Relaxed).into()) }
    }
    let number = (0..=u8::MAX).find(|it| ExitCode::from(*it) == code);
    CODE.store(number.unwrap_or(1), Relaxed);
    // SAFETY: `end` lasts as long as the process, and does not unwind.
    unsafe { libc::atexit(end) };
}

fn run() -> ExitCode {
    // A broken invariant on any thread stops the server.
    daemon::abort_on_panic();
    authority::ask_for_passphrases_with(passphrases::ask);
    let Arguments {
        dir,
        endings,
        command,
    } = Arguments::parse();
    let outcome = command
        .run(&Paths::new(dir).with_endings_in(endings))
        .and_then(|code| match printing::failure() {
            Some(error) => anyhow::bail!(
                "the command was carried out, but its output could not be written: {error}"
            ),
            None => Ok(code),
        });
    match outcome {
        Ok(code) => {
            host::stderr::flush();
            code
        }
        // As in `wrenfield query van | head`: the reader has all that it wanted.
        Err(error)
            if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            ExitCode::SUCCESS
        }
        Err(error) => {
            host::stderr::before_last_words(|| std::process::exit(1));
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn help_lists_every_command_once_under_a_heading_that_says_whom_it_is_for() {
        let mut wrenfield = Arguments::command();
        let mut commands: Vec<_> = wrenfield
            .get_subcommands()
            .map(|command| command.get_name().to_owned())
            .collect();
        let help = wrenfield.render_help().to_string();
        let mut listed: Vec<_> = help
            .split("\n\n")
            .filter(|section| section.starts_with("For "))
            .flat_map(str::lines)
            // A line that goes on with a description is indented further.
            .filter_map(|line| line.strip_prefix("  ")?.split(' ').next())
            .filter(|name| !name.is_empty())
            .collect();
        commands.sort();
        listed.sort();
        assert_eq!(listed, commands, "{help}");
    }
}
