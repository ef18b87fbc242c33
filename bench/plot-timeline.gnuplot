# Plots the timeline of a three-node fault scenario.
# Usage: gnuplot -c bench/plot-timeline.gnuplot TIMELINE.csv OUTPUT.png
timeline = ARG1
nodes = "n1 n2 n3"

set terminal pngcairo size 1000,900 font ",10"
set output ARG2
set datafile separator ","
set datafile columnheaders
set datafile missing NaN
set multiplot layout 4,1
set lmargin 10
set grid
set key outside right top
set rmargin 12
set yrange [0:*]

select_mebibytes(node, metric) = strcol("node") eq node ? column(metric) / 2**20 : NaN

do for [panel = 1:3] {
    metric = word("weir_backlog_bytes weir_follower_lag_max_bytes resident_bytes", panel)
    set title word("'Backlog (MiB)' 'Highest follower lag, as seen by the leader (MiB)' 'Resident memory (MiB)'", panel)
    plot for [node in nodes] timeline using "second":(select_mebibytes(node, metric)) with lines linewidth 2 title node
}

set title "Append latency of each second (ms)"
set xlabel "Seconds"
set logscale y
set yrange [0.5:2000]
plot timeline using "second":"p99_ms" with lines linewidth 2 title "p99", "" using "second":"p50_ms" with lines title "p50"
