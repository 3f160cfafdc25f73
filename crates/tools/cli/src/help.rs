//! Lays out `wrenfield --help` with its commands in groups. Clap gives a command only one list of subcommands,
//! so we have it render each group as a command of its own, and put the results in the template of the whole.

use clap::{Command, Subcommand, builder::Styles};

/// The most columns that help takes, however wide the terminal is.
pub const WIDTH: usize = 110;

/// Clap's usual layout, with `listing` in place of its list of commands.
pub fn template(listing: &str) -> String {
    let options = heading("Options");
    format!(
        "{{about-with-newline}}\n{{usage-heading}} {{usage}}\n\n{listing}{options}{{options}}{{after-help}}"
    )
}

/// The commands of `Group` under a heading, and then a blank line.
pub fn section<Group: Subcommand>(title: &str) -> String {
    let commands = Group::augment_subcommands(Command::new("group"))
        .disable_help_subcommand(true)
        .max_term_width(WIDTH)
        .help_template(format!("{}{{subcommands}}", heading(title)))
        .render_help();
    format!("{}\n", commands.ansi())
}

/// Clap strips the style again where the output is not a terminal.
fn heading(title: &str) -> String {
    let style = *Styles::default().get_header();
    format!("{style}{title}:{style:#}\n")
}
