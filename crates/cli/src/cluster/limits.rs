//! `cluster quota` and `cluster keep-results`, and who holds what in `cluster status`.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use humantime::format_duration;
use ledgerline_api::limits::Limit;
use ledgerline_api::{ClusterView, Request};

use crate::connect::{Connect, call};
use crate::options::bytes;
use crate::text::table;

/// A limit, or the word that lifts it. clap would take a bare `Option` for an argument that may be left out.
#[derive(Clone)]
struct Liftable<T>(Option<T>);

#[derive(clap::Args)]
pub struct Quota {
    /// A size such as 500GB, counted with all copies, or `none`
    #[arg(value_parser = size)]
    size: Liftable<u64>,
    /// Set this user's own quota, which takes the place of the one for everybody
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Args)]
pub struct KeepResults {
    /// A time with its unit, such as 90d or 12h, or `forever`
    #[arg(value_parser = time)]
    time: Liftable<Duration>,
    #[command(flatten)]
    connect: Connect,
}

fn size(text: &str) -> Result<Liftable<u64>, String> {
    (text != "none").then(|| bytes(text).map_err(|why| why + ", or `none`")).transpose().map(Liftable)
}

/// `3m` could be meant as months, and would remove everything.
fn time(text: &str) -> Result<Liftable<Duration>, String> {
    let is_plain = !text.split(|it: char| !it.is_alphabetic()).any(|unit| unit.eq_ignore_ascii_case("m"));
    match humantime::parse_duration(text) {
        _ if text == "forever" => Ok(Liftable(None)),
        Ok(time) if is_plain && !time.is_zero() => Ok(Liftable(Some(time))),
        _ => Err("give a time with its unit, such as 6months, 90d, 12h or 30min, or `forever`".into()),
    }
}

pub async fn quota(Quota { size: Liftable(size), user, connect }: Quota) -> Result<()> {
    call(&mut connect.client()?, &Request::Limit(Limit::Quota(user.clone(), size))).await?;
    match (user, size.map(ByteSize)) {
        (Some(user), Some(size)) => eprintln!("{user} may hold {size}"),
        (Some(user), None) => eprintln!("{user} has no quota of their own"),
        (None, Some(size)) => eprintln!("each user who has no quota of their own may hold {size}"),
        (None, None) => eprintln!("only users with a quota of their own have one"),
    }
    Ok(())
}

pub async fn keep_results(KeepResults { time: Liftable(time), connect }: KeepResults) -> Result<()> {
    call(&mut connect.client()?, &Request::Limit(Limit::ResultsAge(time))).await?;
    eprintln!("{}", time.map_or("complete runs stay until someone removes them".into(), describe_age));
    Ok(())
}

fn describe_age(age: Duration) -> String {
    format!("complete runs are removed after {}", format_duration(age))
}

/// Whole lines, or nothing if nobody holds anything and no limit is set.
pub fn describe(ClusterView { held, limits, .. }: &ClusterView) -> String {
    let mut users = Vec::from_iter(BTreeSet::from_iter(held.keys().chain(limits.quotas.keys())));
    users.sort_by_key(|&user| Reverse(held.get(user)));
    let rows = users.iter().map(|&user| {
        let quota = limits.quota_of(user).map_or("-".into(), |quota| ByteSize(quota).to_string());
        vec![user.clone(), ByteSize(held.get(user).copied().unwrap_or(0)).to_string(), quota]
    });
    let users = (!users.is_empty()).then(|| table(&["user", "holds", "quota"], rows));
    let quota = limits.quota.map(|quota| format!("a user's quota is {}, unless they have their own", ByteSize(quota)));
    [users, quota, limits.results_age.map(describe_age)].into_iter().flatten().map(|line| line + "\n").collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_needs_a_unit_that_can_mean_only_one_thing() {
        let seconds = |text| time(text).map(|Liftable(time)| time.map(|time| time.as_secs()));
        assert_eq!(["2d", "30min", "forever"].map(seconds), [Ok(Some(172_800)), Ok(Some(1800)), Ok(None)]);
        assert!(["30", "3m", "3M", "1d 3m", "0s", "never"].map(seconds).iter().all(Result::is_err));
    }
}
